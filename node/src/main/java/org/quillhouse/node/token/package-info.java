/// The tokens that name a user and a role. Start at [Tokens].
package org.quillhouse.node.token;

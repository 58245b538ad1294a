/// The tokens that name a user and a role. Start at [Tokens].
///
/// The core checks a laptop's token through this package (R9). Tests: `TokensTest` and
/// `RevocationTest`.
package org.quillhouse.node.token;

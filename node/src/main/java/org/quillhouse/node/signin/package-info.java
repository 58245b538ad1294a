/// Who a user is, and what they may do.
package org.quillhouse.node.signin;

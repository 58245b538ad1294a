/// Sign-in through the agency's OpenID Connect provider, and the routes that revoke a user.
///
/// Start at [SignInRoutes]. Tests: `RevocationTest`, and the browser tests for sign-in.
package org.quillhouse.node.signin;

/// A small HTTP framework on Netty: routing, tokens and roles, limits, and errors. The routes
/// themselves are in the packages that own their subjects.
///
/// Start at [Router]. To add a request, add a [Route] and describe it in `openapi.yaml`. Tests:
/// `HttpTest`, `OpenApiTest` and `PublicPortTest`.
package org.quillhouse.node.http;

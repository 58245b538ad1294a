/// What a node answers over HTTP. To add a request, add a [org.quillhouse.node.http.Route].
package org.quillhouse.node.http;

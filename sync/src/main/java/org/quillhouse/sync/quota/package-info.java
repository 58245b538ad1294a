/// How a node shares what it has among users, so that none of them can take it all.
package org.quillhouse.sync.quota;

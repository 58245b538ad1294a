/// Real nodes and laptops as processes, driven from the outside as an operator's script would.
package org.quillhouse.trials.cluster;

package org.quillhouse.sync;

/// A node of the cluster. `url` is its `http(s)://HOST:PORT`, from which its other ports follow.
public record Member(String name, String rack, String url) {}

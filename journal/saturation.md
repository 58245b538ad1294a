# Saturation: fewer, larger offers

An overloaded node turns its own queueing delay into a gap that laptops leave between offers, and
their keys merge meanwhile. Laptops stay on a node that says it is busy, and it waits longer before
it asks its peers again.

# What a failure costs the nodes that are left

Laptops take turns to replace a lost standby, over 5 s, and a large audience keeps its standbys off
the story's homes. The time after a kill went to a shortage of CPU on the other two homes.

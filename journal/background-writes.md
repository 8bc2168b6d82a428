# Merges beside commits on one disk

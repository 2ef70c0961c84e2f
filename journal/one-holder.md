# One holder of an archive

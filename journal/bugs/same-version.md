# Incompatible releases reported one version

**Found by** a model, by reading. This release and b6509b0 both reported 0.1.0 in `--version`, `status` and `peer_version_info`, so an operator could not tell which program a machine had during an upgrade.

**Cause.** The workspace's version had never been raised.

**Fix.** It is 0.2.0. No protocol or file depends on it.

**Cost.** A Cargo dependency with `version = "0.1"` beside its path must change. 96ac404 and b6509b0 still report the same version.

**Test.** None: a test would only repeat the number.

# A node's own directory was refused after a copy

- **Found by:** a model that tested the operator's tools on running nodes. It repeats.
- **How it showed:** a node's key was replaced and revoked before the node had started with the new one, and its data directory was
  then copied. The start failed with `is an unchecked copy`, since every stored certificate needed a revoked key.
- **Cause:** `identity` still has the revoked key's signature, which a thief can make too, and a copy has another creation id.
- **Decision:** the refusal stays, because accepting that signature would admit forged directories. The guide's move restores a snapshot and copies no directory.
  Its table of start errors now names the case.
- **Check:** on running nodes, `backup restore data data.new --previous data` kept the votes, and the node voted and regained all blocks and history.
- **Cost:** none, since only the guide changed.

# The key's bank paid another sender's message

- **Found by:** a model that reviewed the importer.
- **How it showed:** without `InstgAgt`, a message with an outside `DbtrAgt` or `Fr`, or with `PrvsInstgAgt1`, was paid.
- **Cause:** those agents had only to name no other member.
- **Fix:** the last agent of the chain that the message names must be the payer. An envelope's sender and receiver hold until the next of their kind.
- **Cost:** a correspondent's order needs `InstgAgt`.
- **Test:** `import_agents::message_of_another_sender_is_not_paid`.

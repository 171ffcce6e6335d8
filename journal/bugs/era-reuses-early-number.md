# A resumption erased an early rejection, and its number was used again

- **Found by:** a model that checked the reports against its record of commands.
- **Symptom:** The auditors' stream had one number twice, rejected and executed.
- **Cause:** The start of an era cleared the map of early commands.
- **Fix:** Rule version 5 keeps it, and the record takes an unused number.
- **Cost:** A new rule.
- **Test:** `resume::refusals::early_command_stays_rejected_and_keeps_its_number`.

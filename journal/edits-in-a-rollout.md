# An edit that meets different rules on the two sides

An edit names its rule by number, and during a rollout it is made on both sides. A model that followed only the manual staged a renumbered file, and ran
`rules replace 10 --action 0 --emergency`. It meant port 443, and on the staged side changed the rule for port 22.

| Option | For | Against |
|---|---|---|
| Refuse the edit if the two rules' matches differ | It can never change a rule that its author has not seen | Changing a rule's match under the same number is the commonest thing to roll out. Just then, an emergency edit of that rule would be refused, and so would a controller's stream |
| Find the staged rule by the stable rule's match | It follows a renumbering | It guesses. It misses a rule whose match was corrected, and an edit would mean something else in a rollout than outside one |
| Make the edit by number, and warn | A number means the same everywhere, and an emergency edit always reaches every host | The author must read the warning |

We chose the third. The verdicts, the stored records and the recorded history's model stay as they were. Nothing was measured, since no option differs in speed.

The command compares the two rules in its host's memory just before it sends the edit. A server's clients and streams get no warning, because that would
need a new field in the verdict or one more round trip for each edit. An author who wants a refusal can give the match to `delete`, which is then refused by the side that lacks that rule.

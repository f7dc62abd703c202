# What the manual leaves out

The pages under docs/ had grown to 44,300 words, by `wc -w`, and the aim was 25,000. A third of them were for people who change fairfetch: every rule of the protocol, every byte of the formats, and each key of a scenario.
A user who wanted to know why a read is right met 5,700 words of rules, and no example.

| option | outcome |
|---|---|
| Shorten the sentences. | Not tried again. Earlier rounds of that gave the private words that made passages unreadable. |
| Delete the rules and formats, and point at the source. | Rejected. The Spin models name those rules, and a stored format needs a description that is not its reader. |
| Move them beside what they specify, and write a short explanation for users. | Chosen. |

So most of the cut is a move: about 14,000 words went to spec/ and scenarios/README.md. Only about 4,000 were deleted. Those were options that `--help` prints, tables that stood on two pages,
and accounts of mechanisms that their headers give too. Three pages on rows and the data path became one on the cache.

# Sign-in through an identity provider

## The problem

A provider with 400 analysts had to hand each a token and our `ca.pem`, and to remember to revoke it. Only the options in bold were built, so the others have reasons and no figures.

## A sign-in that has begun

The browser may come back to another node than the one that sent it away.

| Option | Outcome |
|---|---|
| A record for each attempt | Anyone could write to the control log, with no token |
| A signed cookie | Needs a key that all nodes share, and brings cookies to a console that has none |
| **The tab keeps one random secret, and the state, nonce and PKCE verifier are hashes of it** | No node stores anything. A code that is planted in a tab fails on the state, and a stolen one on the verifier or the nonce |

## Sessions

| Option | Outcome |
|---|---|
| Send the ID token with each request | A signature to check each time, a life of minutes, and no sign-out |
| A token that the cluster signs | Sign-out still needs a list in the ledger, and a restore would undo it |
| A named token for each session | The list fills with tabs. When one ends, nothing says to which sites the author of a note belonged |
| **One entry among the named tokens for each person, which holds their sessions** | Revoking, the rules for a node that is cut off, backups and the audit log needed no new code |

A person's sessions share one role, and providers let people choose their `preferred_username`. So someone could have taken an admin's name first, and been raised when the admin signed in. The entry therefore holds a hash of the issuer and `sub`, and refuses another account. The prefix `sso:` keeps a person from being `admin.token`.

A second reader found two ways past that. An admin who had lost all groups was refused at a new sign-in and kept the old sessions. And one whose name had changed got a second entry, so the first kept its role, and revoking the new name missed it. Each sign-in now ends such sessions of its account.

A restore suspends named tokens until an admin has checked them. Sessions are dropped instead, since signing in again is one click.

## Several groups

The highest role with all groups' sites would make a reader of south an analyst there. A role for each site would have touched every route. So only the groups with the highest role count. A field that is misspelt, or an empty list of sites, is refused, since both would otherwise mean all sites.

## The library

| Debian 12 has | Outcome |
|---|---|
| cpp-jwt 1.4 | Only headers, so a security fix would not reach installed nodes. It also needs a third JSON library |
| rhonabwy 1.1 | Reads JWKs itself, but brings its own HTTP client and two more libraries |
| libjwt 1.10 | Built first. Small, and on OpenSSL. It takes keys only as PEM, which cost 45 lines, and has no PS256, which some providers use |
| **cjose 0.6** | What Apache's module for OpenID Connect uses. It reads JWKs and has PS256. We had overlooked it |

Both let the token choose its algorithm. With libjwt, a token signed by HS256 with the public key as its secret passed, and we refused that afterwards. cjose is given only the public parts of RSA and EC keys, and only tokens of nine algorithms. The test has both cases, and `none`.

Keys are not cached. A sign-in already waits for the provider, and one more request does away with unknown key ids, refreshes and withdrawn keys. They are fetched only after the provider has taken the code. Sign-ins have 16 threads of their own, so a slow provider holds up nothing else.

## Strangers at the door

Anyone can make a node ask the provider about a code. Against a provider that held back its answers, 24 such requests from one address took all 16 threads, and a real sign-in waited until they had timed out. A node cannot tell a made-up code from a real one, so all that is left is the address.

| Option | Outcome |
|---|---|
| Wait for the provider without a thread | Passes the whole flood on to the provider |
| A rate for each address | A constant that is wrong for an office behind one address at nine o'clock |
| **Four turns for each address, taken before the body is read** | One more `Quota`. A sign-in waits behind at most four of each other address, and waiting bodies cannot fill the sign-ins' memory |

Six addresses still took all 16 threads. More threads only move that number, and each has a TLS client of its own. So the line (`serve/sign_in_line.h`) now goes by what an address has done: the one with the fewest sign-ins under way goes first, and a recent failure counts as one. If it has none under way, it displaces one that has run for a second from an address with more. At first any failure forbade that, so one person's slip would have cost a whole office its turn. Among equals the newest goes first, or a burst from 100 fresh addresses would be six seconds ahead of it. A stranger now needs over 16 fresh addresses a second.

## The tests' provider

Glewlwyd starts in about a second on an SQLite file, so the eight tests take 14 s on two cores. Its user info answered 401 to every token. We first blamed a key without an id, but it wants `access-token-duration` set, which it calls optional. Only a user with no groups showed that, since others never need the user info.

With libjwt, the check of ID tokens ran 600,000 fuzzed inputs under AddressSanitizer with no fault. The library itself was not instrumented. With cjose, a real node refused 240 malformed tokens against nine odd keys, and the long run has not been repeated.

## What stands in the way

- A group that is taken away counts until the session ends. Following it sooner needs refresh tokens in the ledger, or the provider's back-channel logout.
- Strangers behind the same balancer can still delay real sign-ins, since nothing tells them apart.
- Glewlwyd is the only real provider that was tried.

# Arguments that were ignored

**The problem.** Each route read the arguments that it knew, and nothing looked at the rest. `POST /v1/known-good?add=A&port=123&expires=60` allowed the whole
host for good. The same fault had other forms: a second value (`kind=a&kind=b` took the first), an empty filter (`host=` listed everything), an argument that the path
overrode (`/v1/versions/latest?version=3`), one that another cancelled (`producer` with `covers=false`), and a body (`curl -d seconds=600`).

| Option | Why, or why not |
|---|---|
| Note which arguments a handler read, and refuse the rest afterwards | It needs no lists, but the refusal would come after the effect. |
| A check at the top of each handler | A new route could forget it. |
| **A field of the route, checked by the server** | Chosen. A route can read only what it declares, so the list cannot be too short, and a route with no list does not compile. |

The list can still be too long. A combination in which a declared argument has no effect is the handler's to refuse.

Empty values could not all be refused. The manual shows `cells?src=A&dst=&port=`, and the commands of 0.5.0 send `hide=` and `add=A&remove=`. So an argument declares
whether being empty means something. Nor could all bodies be refused by their headers: some clients send `{}` or an empty chunked body with each POST.
The server now reads the first bytes of such a body, and takes only those two.

The arguments of `cells` are the tensor's modes, which the event loop cannot wait for. They are checked on the request's thread, still before the handler.

#pragma once

// Whether a request is meant for this cluster. A URL may come to lead to another one: a new cluster
// on a removed machine, a trial, or the original of a promoted trial. See journal/trials.md.

#include "serve/cluster_service.h"
#include "serve/exchange.h"

namespace tidecp::serve {

// Throws 421 if it is meant for another, or if this is a trial that it does not name, unless its
// route is open to all. Throws kUnavailable if the client knows of later members than this node.
// It sets the headers by which a client learns the cluster.
// A read that may be stale makes do with what the node knows, if it cannot find out more.
void insist_on_addressee(ClusterService& cluster, Exchange& exchange, bool is_open_in_trial,
                         bool may_be_stale);

// For a request whose token has failed. A trial has suspended its original's tokens, and a 401
// would stop a sender that only has to try another URL. It never waits.
void refuse_if_unnamed_trial(ClusterService& cluster, Exchange& exchange, bool is_open_in_trial);

}  // namespace tidecp::serve

#pragma once

#include <boost/json/array.hpp>

#include "tools/client/cluster.h"

namespace tidecp::cli {

// What the cluster knows of each of these hosts.
boost::json::array describe_hosts(client::Cluster& cluster, std::span<const std::string> hosts);

// The names of the hosts anywhere in a document, for client::named(). They only adorn an answer, so
// there are none if the cluster cannot tell them.
boost::json::value names_in(client::Cluster& cluster, const boost::json::value& document);

}  // namespace tidecp::cli

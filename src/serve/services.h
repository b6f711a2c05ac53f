#pragma once

#include "serve/access_service.h"
#include "serve/backup_service.h"
#include "serve/batch_service.h"
#include "serve/cluster_service.h"
#include "serve/finding_service.h"
#include "serve/network_service.h"
#include "serve/query_service.h"
#include "serve/site_service.h"
#include "serve/version_service.h"

namespace tidecp::serve {

// What the HTTP layer needs of a node, by group of routes. A group X has its interface in
// serve/X_service.h, the node's side in node/X_service.h, and a fake in serve/X_fake.h. Every call
// is thread-safe, may block, and throws Error.
struct Services {
  BatchService& batches;
  VersionService& versions;
  FindingService& findings;
  QueryService& queries;
  ClusterService& cluster;
  SiteService& sites;
  AccessService& access;
  BackupService& backups;
  NetworkService& networks;
};

}  // namespace tidecp::serve

#pragma once

#include "serve/access_fake.h"
#include "serve/backup_fake.h"
#include "serve/batch_fake.h"
#include "serve/cluster_fake.h"
#include "serve/finding_fake.h"
#include "serve/network_fake.h"
#include "serve/query_fake.h"
#include "serve/services.h"
#include "serve/site_fake.h"
#include "serve/version_fake.h"

namespace tidecp::serve {

// For tests of routes, which need no node.
struct FakeServices {
  Services all() {
    return {batches, versions, findings, queries, cluster, sites, access, backups, networks};
  }

  FakeBatches batches;
  FakeVersions versions;
  FakeFindings findings;
  FakeQueries queries;
  FakeCluster cluster;
  FakeSites sites;
  FakeAccess access;
  FakeBackups backups;
  FakeNetworks networks;
};

}  // namespace tidecp::serve

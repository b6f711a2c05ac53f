#pragma once

#include "cluster/leader/admitter.h"
#include "cluster/leader/membership.h"
#include "cluster/leader/supervisor.h"
#include "history/repacker.h"
#include "intake/window.h"
#include "node/access_service.h"
#include "node/backup_service.h"
#include "node/batch_service.h"
#include "node/census.h"
#include "node/cluster_service.h"
#include "node/copies.h"
#include "node/finding_service.h"
#include "node/network_service.h"
#include "node/presence.h"
#include "node/proofreader.h"
#include "node/query_service.h"
#include "node/reads.h"
#include "node/site_service.h"
#include "node/version_service.h"
#include "serve/services.h"

namespace tidecp::node {

// One node: its parts, wired together. Make it under the node's lock; it then starts by itself. Its
// services take the lock, so any thread may call them. It must outlive its tasks.
class Node {
 public:
  Node(Env& env, Options options);

  AccessService& access() { return access_; }
  serve::Services services() {
    return {batches_, versions_, findings_, queries_, cluster_,
            sites_,   access_,   backups_,  networks_};
  }
  BatchService& batches() { return batches_; }
  VersionService& versions() { return versions_; }
  FindingService& findings() { return findings_; }
  QueryService& queries() { return queries_; }
  ClusterService& cluster() { return cluster_; }

  // Returns once the process may end at no cost to the others, or waiting would not help.
  void hand_over();

  // For tests. They need the lock.
  ledger::Ledger& ledger() { return ledger_; }
  history::Archive& archive() { return archive_; }
  const fragments::Store& log() const { return log_; }
  objects::Store& objects() { return objects_; }
  const versions::Holder& holder() const { return holder_; }

 private:
  void start();
  Duration team_silence() const;

  Env& env_;
  const Options options_;
  const BootId boot_;

  net::Rpc rpc_;
  net::Teams teams_;
  ledger::Ledger ledger_;
  fragments::Store log_;
  objects::Store objects_{rpc_, ledger_, boot_, options_.log, options_.objects};
  intake::StripeWriter writer_;
  intake::Intake intake_;
  intake::Window window_;
  versions::Holder holder_;
  versions::Reader reader_;
  engine::ModelLog model_log_;
  history::Archive archive_{rpc_, ledger_, log_, objects_, options_.history};
  history::Repacker repacker_{rpc_, ledger_, objects_, archive_};
  engine::DeliveryLog delivery_log_{env_, options_.deliveries};
  engine::FileCache files_{env_, ledger_, objects_, options_.engine.files,
                           [this] { return log_.spare_bytes(); }};
  const engine::Site site_;
  engine::Worker worker_;

  leader::Supervisor supervisor_;
  leader::Admitter admitter_;
  leader::Membership membership_;

  MemoryWatch memory_;
  Presence presence_;
  Copies copies_{site_};
  Proofreader proofreader_{site_};
  Bounds bounds_{rpc_, ledger_};
  Reads reads_;
  Census census_;

  Readiness readiness_{env_, ledger_, presence_, options_.self};
  BatchService batches_{env_, ledger_, readiness_, intake_, window_, options_.memory_limit_bytes,
                        boot_};
  VersionService versions_{env_, ledger_, readiness_, reads_, archive_};
  FindingService findings_{env_, ledger_, readiness_};
  QueryService queries_{reads_, memory_, options_};
  ClusterService cluster_{rpc_, ledger_, readiness_, worker_, membership_, reads_, census_};
  SiteService sites_{env_, ledger_, readiness_, rpc_.self()};
  AccessService access_{rpc_, ledger_, readiness_, options_.disk_limit_bytes};
  BackupService backups_{site_, readiness_};
  NetworkService networks_{site_, readiness_, memory_};
};

}  // namespace tidecp::node

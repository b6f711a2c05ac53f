#include "tools/backup/restore.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "cluster/ledger/retention.h"

namespace tidecp::backup {
namespace {

// An upload that a node's failure has spoilt begins again, once the others have noticed.
constexpr int kMostUploadTries = 10;
constexpr Duration kAfterFailedUpload = 3s;

// Some files of the folder, which are uploaded end to end as one object.
struct Load {
  Manifest::Object object;
  std::span<const std::string> names;
};

void try_upload(Link& link, const Folder& folder, Lease& lease, BackupId backup, const Load& load) {
  const BeginUpload::Reply plan = link.call(BeginUpload{backup, load.object});
  if (plan.is_stored) return lease.note_progress(load.object.bytes);
  PutPiece piece{{backup, load.object.id, plan.upload}};
  const auto send = [&] {
    link.call(piece);
    lease.note_progress(piece.bytes.size());
    piece.offset += piece.bytes.size();
    piece.bytes.clear();
  };
  const auto add = [&](BytesView bytes) {
    while (!bytes.empty()) {
      if (piece.bytes.size() == plan.piece_bytes) send();
      const BytesView part = bytes.substr(0, plan.piece_bytes - piece.bytes.size());
      piece.bytes += part;
      bytes.remove_prefix(part.size());
    }
  };
  for (const std::string& name : load.names) folder.read(name, add);
  send();
  link.call(FinishUpload{piece.upload});
}

void upload(Link& link, const Folder& folder, Lease& lease, BackupId backup, const Load& load) {
  for (int tries = 1;; ++tries) {
    try {
      return try_upload(link, folder, lease, backup, load);
    } catch (const Error& error) {
      if (error.code() != Code::kNotFound || tries == kMostUploadTries) throw;
      spdlog::warn("{}, so it begins again", error.what());
      link.sleep(kAfterFailedUpload);
    }
  }
}

Apply::Reply await_version(Link& link, Lease& lease, const Manifest& manifest) {
  for (Apply::Reply before;;) {
    const Apply::Reply now = link.call(Apply{manifest.id, manifest.objects.back().id}, true);
    if (now.version) return now;
    if (now.is_applied && !before.is_applied) {
      spdlog::info("the cluster has the backup, and is computing its first version");
    }
    if (!now.refusing.empty() && now.refusing != before.refusing) {
      spdlog::warn("the cluster refuses batches: {}", now.refusing);
    }
    before = now;
    lease.note_progress(0);
  }
}

}  // namespace

RestoreReport restore(Link& link, const Folder& folder,
                      absl::FunctionRef<void(const RestoreReport&)> conclude) {
  const std::optional<Manifest> found = folder.manifest();
  if (!found || found->objects.empty()) {
    throw Error(Code::kCorrupt, "{} has no manifest, so it holds no finished backup",
                folder.path().native());
  }
  const Manifest& manifest = *found;
  const std::vector<std::string> names = names_in(manifest);
  std::vector<uint64_t> sizes(names.size());
  spdlog::info("checking the backup's {} files", names.size());
  link.for_each(names.size(), [&](size_t i) {
    folder.read(names[i], [&](BytesView bytes) { sizes[i] += bytes.size(); });
  });

  const size_t objects = manifest.objects.size();
  std::vector<Load> loads{{{{manifest.id}, std::reduce(sizes.begin() + objects, sizes.end())},
                           std::span(names).subspan(objects)}};
  for (size_t i = 0; i < objects; ++i) loads.push_back({manifest.objects[i], {&names[i], 1}});

  const BeginRestore::Reply begun = link.call(BeginRestore{manifest.id, manifest.settings});
  Lease lease(link, manifest.id, std::reduce(sizes.begin(), sizes.end()));
  if (!begun.is_applied) {
    link.call(Inherit{{manifest.id, folder.owner().lineage}});
    if (ledger::keeps_more(manifest.stored_bins, begun.stored_bins)) {
      spdlog::warn("this cluster keeps only {} time bins, so it will drop the backup's older ones",
                   begun.stored_bins);
    }
    link.for_each(loads.size(),
                  [&](size_t i) { upload(link, folder, lease, manifest.id, loads[i]); });
  }
  const Apply::Reply outcome = await_version(link, lease, manifest);
  RestoreReport report{manifest, *outcome.version, outcome.suspended_tokens};
  conclude(report);
  lease.end();
  return report;
}

}  // namespace tidecp::backup

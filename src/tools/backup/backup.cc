#include "tools/backup/backup.h"

#include <spdlog/spdlog.h>

#include "tools/backup/owner.h"

namespace tidecp::backup {
namespace {

using fragments::Receipt;

// The objects whose turn it is to be read. Their ids lie evenly on a circle, which the clock goes
// round once in a cycle. A run takes the arc since the last, so nothing need be remembered.
class Turn {
 public:
  Turn(const Folder& folder, uint64_t bytes, const CheckPolicy& policy) {
    // Where no date can be set, the manifest has that of the last run's end.
    constexpr double kOverlap = 1.25;
    const auto now = std::filesystem::file_time_type::clock::now();
    const auto in_cycles = [&](auto time) {
      return std::chrono::duration<double>(time) / policy.cycle;
    };
    const double passed = in_cycles(now - folder.last_run_at().value_or(now));
    end_ = in_cycles(now.time_since_epoch());
    length_ = passed < 0 ? 1 : std::max(kOverlap * passed, policy.least_bytes / (bytes + 1.0));
  }

  bool has(ObjectId object) const {
    const double behind = end_ - static_cast<double>(mix(object.value)) * 0x1p-64;
    return behind - std::floor(behind) <= length_;
  }

 private:
  double end_;
  double length_;
};

class Copier {
 public:
  Copier(Link& link, Folder& folder, Lease& lease, BackupId backup, Turn turn)
      : link_(link), folder_(folder), lease_(lease), backup_(backup), turn_(turn) {}

  uint64_t copied_bytes() const { return copied_bytes_; }
  uint64_t checked_bytes() const { return checked_bytes_; }

  void copy(const Manifest::Object& object) {
    if (!turn_.has(object.id) && folder_.seems_unchanged(object_name(object.id), object.bytes))
      return lease_.note_progress(object.bytes);
    if (has(object_name(object.id))) return;
    Folder::Writer file(folder_, object_name(object.id));
    link_.read(backup_, object, [&](BytesView bytes) { append(file, bytes); });
    file.finish();
  }

  void copy(std::span<const Receipt> receipts) {
    std::optional<Folder::Writer> file;
    ReadLog request{backup_};
    uint64_t bytes = 0;
    for (const Receipt& receipt : receipts) {
      if (has(log_name(receipt.id))) continue;
      for (uint32_t segment = 0; segment < receipt.segments; ++segment) {
        if (bytes >= ReadObject::kMostBytes || request.segments.size() == ReadLog::kMostSegments) {
          copy(std::exchange(request, {backup_}), file);
          bytes = 0;
        }
        request.segments.emplace_back(receipt, segment);
        bytes += receipt.bytes / receipt.segments;
      }
    }
    if (!request.segments.empty()) copy(request, file);
  }

 private:
  // `file` is the one that an earlier request has left unfinished.
  void copy(const ReadLog& request, std::optional<Folder::Writer>& file) {
    const ReadLog::Reply segments = link_.call(request);
    for (size_t i = 0; const auto& [receipt, segment] : request.segments) {
      if (segment == 0) file.emplace(folder_, log_name(receipt.id));
      const Bytes& bytes = segments.at(i++);
      const uint64_t size = bytes.size();
      append(*file, {reinterpret_cast<const char*>(&size), sizeof size});
      append(*file, bytes);
      if (segment + 1 == receipt.segments) file->finish();
    }
  }

  void append(Folder::Writer& file, BytesView bytes) {
    file.append(bytes);
    copied_bytes_ += bytes.size();
    lease_.note_progress(bytes.size());
  }

  // A file that has rotted would otherwise spoil every later backup.
  bool has(const std::string& name) {
    if (!std::filesystem::exists(folder_.path() / name)) return false;
    try {
      folder_.read(name, [&](BytesView bytes) {
        checked_bytes_ += bytes.size();
        lease_.note_progress(bytes.size());
      });
      return true;
    } catch (const Error& error) {
      if (error.code() != Code::kCorrupt && error.code() != Code::kIo) throw;
      spdlog::warn("{}, so it is copied again", error.what());
      return false;
    }
  }

  Link& link_;
  Folder& folder_;
  Lease& lease_;
  const BackupId backup_;
  const Turn turn_;
  std::atomic<uint64_t> copied_bytes_ = 0;
  std::atomic<uint64_t> checked_bytes_ = 0;
};

// Runs of small stripes share their requests.
std::vector<std::span<const Receipt>> cut_into_runs(std::span<const Receipt> log) {
  std::vector<std::span<const Receipt>> runs;
  while (!log.empty()) {
    size_t count = 0;
    for (uint64_t bytes = 0; count < log.size() && bytes < ReadObject::kMostBytes; ++count) {
      bytes += log[count].bytes;
    }
    runs.push_back(log.first(count));
    log = log.subspan(count);
  }
  return runs;
}

}  // namespace

// The log comes first, since the cluster cannot free what it has saved meanwhile.
BackupReport back_up(Link& link, Folder& folder, bool takes_over, const CheckPolicy& policy) {
  const BeginBackup::Reply listing = link.call(BeginBackup{});
  const Manifest& manifest = listing.manifest;
  uint64_t bytes = 0;
  for (const Receipt& receipt : listing.log) bytes += stored_bytes(receipt);
  for (const Manifest::Object& object : manifest.objects) bytes += object.bytes;

  folder.begin_run();
  Lease lease(link, manifest.id, bytes);
  Copier copier(link, folder, lease, manifest.id, Turn(folder, bytes, policy));
  Owner owner;
  try {
    owner = claim(link, folder, manifest, takes_over);
    folder.prune(manifest);  // What a killed run has left may take the room that this one needs.
    const std::vector<std::span<const Receipt>> runs = cut_into_runs(listing.log);
    link.for_each(runs.size(), [&](size_t i) { copier.copy(runs[i]); });
    link.call(Renew{manifest.id, true});
    link.for_each(manifest.objects.size(), [&](size_t i) { copier.copy(manifest.objects[i]); });
  } catch (const Error& error) {
    if (error.code() != Code::kUnavailable) lease.end();
    throw;
  }
  folder.commit(manifest, owner);
  lease.end();
  return {manifest, bytes, copier.copied_bytes(), copier.checked_bytes()};
}

}  // namespace tidecp::backup

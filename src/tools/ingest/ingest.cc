#include "tools/ingest/ingest.h"

#include <map>
#include <set>
#include <thread>

#include "tools/ingest/source.h"

namespace tidecp::ingest {
namespace {

// A small file spends its time waiting for one acknowledgement. A large one holds two full batches.
constexpr uint64_t kLargeBytes = 256 << 10;
constexpr size_t kLargeJobs = 16;

class Ingest {
 public:
  Ingest(const Plan& plan, Destination& destination, Report& report, const std::atomic<bool>& stop)
      : plan_(plan), destination_(destination), report_(report), stop_(stop) {}

  // A file that was rotated out of sight is still visited while it is open, for its last rows.
  void pass() {
    std::vector<Source*> due;
    std::set<FileId> listed;
    for (Found& file : find_files(plan_.paths)) {
      if (!file.fault.empty()) {
        complain(file);
        continue;
      }
      if (!plan_.follow) report_.add({.expected_bytes = file.stamp.bytes});
      listed.insert(file.id);
      Source& source = sources_.try_emplace(file.id, plan_, destination_, report_).first->second;
      source.found(std::move(file));
      if (source.needs_visit()) due.push_back(&source);
    }
    std::erase_if(sources_, [&](const auto& entry) {
      return !listed.contains(entry.first) && !entry.second.is_open();
    });
    for (auto& [id, source] : sources_) {
      if (!listed.contains(id)) due.push_back(&source);
    }
    visit(due);
  }

 private:
  void visit(const std::vector<Source*>& due) {
    std::array<std::vector<Source*>, 2> queues;
    for (Source* source : due) {
      queues[plan_.jobs > kLargeJobs && source->bytes() > kLargeBytes].push_back(source);
    }
    std::array<std::atomic<size_t>, 2> next{};
    std::atomic<bool> cluster_failed = false;
    const auto work = [&](bool large) {
      for (size_t i; (i = next[large]++) < queues[large].size() && !stop_ && !cluster_failed;) {
        if (queues[large][i]->visit(stop_)) cluster_failed = true;
      }
    };
    std::vector<std::jthread> jobs;
    for (const bool large : {true, false}) {
      const size_t count = std::min(large ? kLargeJobs : plan_.jobs, queues[large].size());
      for (size_t i = 0; i < count; ++i) jobs.emplace_back(work, large);
    }
  }

  // A followed path may be missing for a while, as it is in the middle of a rotation.
  void complain(const Found& file) {
    if (!unreadable_.insert(file.path).second) return;
    report_.say(
        fmt::format("{}: {}: {}", file.path, plan_.follow ? "waiting" : "error", file.fault));
    if (!plan_.follow) report_.add({.files = 1, .failed_files = 1});
  }

  const Plan& plan_;
  Destination& destination_;
  Report& report_;
  const std::atomic<bool>& stop_;
  std::map<FileId, Source> sources_;
  std::set<std::string> unreadable_;
};

}  // namespace

Totals ingest(const Plan& plan, Destination& destination, Report& report,
              const std::atomic<bool>& stop) {
  Ingest ingest(plan, destination, report, stop);
  for (ingest.pass(); plan.follow && !stop; ingest.pass()) std::this_thread::sleep_for(plan.poll);
  return report.finish();
}

}  // namespace tidecp::ingest

#include "tools/ingest/ingest.h"

#include <algorithm>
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

  void pass() {
    cluster_failed_ = false;
    const std::vector<Source*> due = find_due();
    if (std::ranges::any_of(due, &Source::starts_anew) && !learn_starts()) return;
    for (const std::vector<Source*>& wave : into_waves(due)) visit(wave);
    starts_.unfinished = std::exchange(starts_.pending, {});
    for (const auto& [source, name] : std::exchange(names_, {})) {
      if (!source->is_blocked()) starts_.unfinished.erase(name);
    }
    std::vector<Source*> blocked;
    std::ranges::copy_if(due, std::back_inserter(blocked), &Source::is_blocked);
    visit(blocked);
    starts_.unfinished.clear();
  }

 private:
  std::vector<Source*> find_due() {
    std::vector<Source*> due;
    std::set<FileId> listed;
    for (Found& file : find_files(plan_.paths)) {
      if (!file.fault.empty()) {
        complain(file);
        continue;
      }
      if (!plan_.follow) report_.add({.expected_bytes = file.stamp.bytes});
      listed.insert(file.id);
      Source& source =
          sources_.try_emplace(file.id, plan_, starts_, destination_, report_).first->second;
      source.found(std::move(file));
      if (source.needs_visit()) due.push_back(&source);
    }
    for (auto it = sources_.begin(); it != sources_.end();) {
      auto& [id, source] = *it;
      const bool is_listed = listed.contains(id);
      if (!is_listed && !source.lost()) {
        it = sources_.erase(it);
        continue;
      }
      if (!is_listed && source.needs_visit()) due.push_back(&source);
      ++it;
    }
    return due;
  }

  // A follower waits for the cluster, however long it is away.
  bool learn_starts() {
    try {
      starts_.learn(destination_, plan_.upload.sensor);
      return true;
    } catch (const Error& error) {
      if (!plan_.follow || error.code() != Code::kUnavailable) throw;
      report_.say(fmt::format("waiting: {}", error.what()));
      return false;
    }
  }

  // Files that begin alike go one after another, the shortest first. An older copy then ends where
  // a receipt does, and so can be checked at every later run.
  std::vector<std::vector<Source*>> into_waves(const std::vector<Source*>& due) {
    std::vector<std::optional<Source::Glance>> glances(due.size());
    if (due.size() > 1) {
      std::atomic<size_t> next = 0;
      std::vector<std::jthread> jobs(std::min({plan_.jobs, kLargeJobs, due.size()}));
      for (std::jthread& job : jobs) {
        job = std::jthread([&] {
          for (size_t i; (i = next++) < due.size();) {
            if (due[i]->starts_anew()) glances[i] = due[i]->glance();
          }
        });
      }
    }
    std::map<uint64_t, std::multimap<uint64_t, size_t>> alike;
    for (size_t i = 0; i < due.size(); ++i) {
      if (!glances[i]) continue;
      alike[glances[i]->name].emplace(glances[i]->bytes, i);
      names_.emplace_back(due[i], glances[i]->name);
    }
    std::vector<size_t> wave_of(due.size());
    for (const auto& [name, files] : alike) {
      starts_.known.insert(name);
      starts_.pending.insert(name);
      for (size_t wave = 0; const auto& [bytes, i] : files) wave_of[i] = wave++;
    }
    std::vector<std::vector<Source*>> waves;
    for (size_t i = 0; i < due.size(); ++i) {
      waves.resize(std::max(waves.size(), wave_of[i] + 1));
      waves[wave_of[i]].push_back(due[i]);
    }
    return waves;
  }

  void visit(const std::vector<Source*>& due) {
    std::array<std::vector<Source*>, 2> queues;
    for (Source* source : due) {
      queues[plan_.jobs > kLargeJobs && source->bytes() > kLargeBytes].push_back(source);
    }
    std::array<std::atomic<size_t>, 2> next{};
    const auto work = [&](bool large) {
      for (size_t i; (i = next[large]++) < queues[large].size() && !stop_ && !cluster_failed_;) {
        if (queues[large][i]->visit(stop_)) cluster_failed_ = true;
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
  std::atomic<bool> cluster_failed_ = false;
  Starts starts_;
  std::vector<std::pair<const Source*, uint64_t>> names_;  // Of the logs that this pass began.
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

#include "tools/cli/node_flags.h"

#include <sys/resource.h>

#include "base/parallel.h"
#include "env/os/limits.h"

namespace tidecp::cli {
namespace {

// Nonnegative factors never cancel, so choose them where people read the components. They are not
// the default because they keep only 0.94 of the signed fit where services drift for a day: see
// journal/nonnegative.md.
constexpr factors::Kind kUsualFactors = factors::Kind::kSigned;

constexpr uint64_t kRoundEntriesPerThread = 250'000;

// A thread keeps about 1.4 MB of buffers and of the allocator's cache, which no budget counts.
constexpr uint64_t kLimitBytesPerThread = uint64_t{32} << 20;

// A recovery reads several rounds at once, and they must fit beside the share that it builds.
constexpr uint64_t kLimitBytesPerRoundEntry = 2048;

const std::map<std::string, partition::Strategy>& strategy_names() {
  using enum partition::Strategy;
  static const std::map<std::string, partition::Strategy> names{
      {"naive", kNaive}, {"greedy-target", kGreedyTarget}, {"max-min-fit", kMaxMinFit}};
  return names;
}

uint64_t machine_memory_mb() { return os::memory_limit_bytes() >> 20; }

node::Usage process_usage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto seconds = [](timeval time) { return time.tv_sec + time.tv_usec * 1e-6; };
  return {seconds(usage.ru_utime) + seconds(usage.ru_stime), background_cpu_seconds(),
          static_cast<uint64_t>(usage.ru_maxrss) << 10};
}

}  // namespace

void NodeFlags::add_to(CLI::App& command) {
  settings_ = command.add_option_group("Settings", "Fixed when the cluster first starts");
  settings_->option_defaults()->always_capture_default();
  settings_->add_option("--rank", rank_, "Components in the model")->check(CLI::Range(1, kMaxRank));
  settings_->add_option("--values", values_, "How a cell's count becomes its value")
      ->check(CLI::IsMember(tensor::kValuesNames));
  settings_
      ->add_option("--factors", factors_,
                   fmt::format("Whether the model may have negative entries [{}]",
                               factors::name_of(kUsualFactors)))
      ->check(CLI::IsMember(factors::kKindNames));
  auto* bins = settings_->add_option("--bin-seconds", bin_seconds_, "The width of a time bin");
  settings_->add_option("--modes", modes_, "Hold a generic tensor with this many modes, not flows")
      ->check(CLI::Range(kMinModes, kMaxModes))
      ->default_str("")
      ->excludes(bins);

  tuning_ = command.add_option_group("Operation", "May change at any start");
  tuning_
      ->add_option("--credentials", credentials_,
                   "A folder made by `tidecp keys`: turns on TLS and tokens")
      ->check(CLI::ExistingDirectory)
      ->transform([](const std::string& dir) { return std::filesystem::absolute(dir).string(); });
  tuning_->add_option("--mmdb", mmdb_files_, "A MaxMind database of ASNs or countries; repeatable")
      ->allow_extra_args(false)
      ->check(CLI::ExistingFile)
      ->transform([](const std::string& file) { return std::filesystem::absolute(file).string(); });
  tuning_
      ->add_option("--retain-hours", retain_hours_,
                   "Model only newer cells, once every node says the same [all]")
      ->check(CLI::Range(0.0, 1e7));
  tuning_
      ->add_option("--history-hours", history_hours_,
                   "Store only newer cells, once every node says the same [--retain-hours]")
      ->check(CLI::Range(0.0, 1e7));
  tuning_->add_option("--threads", threads_, "Threads that compute [the node's share of the cores]")
      ->check(CLI::Range(1, 1024));
  tuning_->add_option("--memory-limit-mb", memory_limit_mb_,
                      "Refuse batches that would take it past this [its share of the memory]");
  tuning_->add_option(
      "--disk-limit-mb", disk_limit_mb_,
      "Bound the node's folder; a quarter to half stays free for checkpoints [the whole disk]");
  tuning_->add_option("--partitioning", partitioning_, "How tiles are assigned to nodes")
      ->check(CLI::IsMember(strategy_names()))
      ->capture_default_str();
  tuning_
      ->add_option("--freshness-seconds", freshness_seconds_,
                   "How soon a batch should be readable; longer costs less [0.8 to 1.4, by the "
                   "cluster's size]")
      ->check(CLI::Range(0.01, 10.0));
  tuning_
      ->add_option(
          "--witness-dir", witness_dir_,
          "Where it notes that its folder is current, until a reboot [/dev/shm/tidecp-UID]")
      ->envname("TIDECP_WITNESS_DIR")
      ->transform([](const std::string& dir) { return std::filesystem::absolute(dir).string(); });
  tuning_->add_flag(
      "--trust-rebooted-disks", trust_rebooted_disks_,
      "Resume after a power loss with any majority. Only if no snapshot is ever restored");
  tuning_
      ->add_option("--timeline", timeline_,
                   "Append when each phase of the work ran, and what it waited for, to this file")
      ->transform([](const std::string& path) { return std::filesystem::absolute(path).string(); });
  tuning_->add_option("--log-level", log_level_)
      ->check(CLI::IsMember({"debug", "info", "warn", "error"}))
      ->capture_default_str();
}

std::vector<std::string> NodeFlags::arguments(int nodes) const {
  std::vector<std::string> arguments;
  const auto add = [&](std::string name, std::string value) {
    arguments.insert(arguments.end(), {std::move(name), std::move(value)});
  };
  for (const CLI::App* group : {settings_, tuning_}) {
    for (const CLI::Option* option : group->get_options()) {
      const bool is_switch = option->get_expected_min() == 0;
      if (option->count() == 0 || (is_switch && !option->as<bool>())) continue;
      if (is_switch) {
        arguments.push_back(option->get_name());
        continue;
      }
      for (const std::string& value : option->as<std::vector<std::string>>())
        add(option->get_name(), value);
    }
  }
  if (threads_ == 0) add("--threads", std::to_string(std::max(1, os::usable_cores() / nodes)));
  if (memory_limit_mb_ == 0) add("--memory-limit-mb", std::to_string(machine_memory_mb() / nodes));
  return arguments;
}

uint64_t NodeFlags::memory_limit_bytes() const {
  return (memory_limit_mb_ > 0 ? memory_limit_mb_ : machine_memory_mb()) << 20;
}

int NodeFlags::threads() const {
  const uint64_t affordable = std::max<uint64_t>(memory_limit_bytes() / kLimitBytesPerThread, 1);
  return std::min<uint64_t>(threads_ > 0 ? threads_ : os::usable_cores(), affordable);
}

node::Options NodeFlags::options() const {
  const auto schema =
      modes_ > 0 ? flows::Schema::tensor(modes_) : flows::Schema::flows(bin_seconds_);
  if (std::max(retain_hours_, history_hours_) > 0 && modes_ > 0) {
    throw Error(Code::kInvalid, "{} needs flows: a generic tensor has no hours",
                retain_hours_ > 0 ? "--retain-hours" : "--history-hours");
  }
  if (history_hours_ > 0 && history_hours_ < retain_hours_) {
    throw Error(Code::kInvalid,
                "--history-hours includes the window, so it cannot be less than --retain-hours");
  }
  const auto seconds_in = [](double hours) {
    return static_cast<uint64_t>(std::ceil(hours * 3600));
  };
  const uint64_t memory_limit = memory_limit_bytes();
  const uint64_t round_entries =
      std::min(kRoundEntriesPerThread * threads(), memory_limit / kLimitBytesPerRoundEntry);
  return {.settings = {schema, tensor::values_named(values_), rank_,
                       factors_.empty() ? kUsualFactors : factors::kind_named(factors_)},
          .insist_on_settings = settings_->count_all() > 0,
          .insist_on_factors = !factors_.empty(),
          .retain_seconds = seconds_in(retain_hours_ > 0 ? retain_hours_ : history_hours_),
          .history_seconds = seconds_in(history_hours_),
          .freshness =
              freshness_seconds_ ? std::optional(from_seconds(*freshness_seconds_)) : std::nullopt,
          .memory_limit_bytes = memory_limit,
          .disk_limit_bytes = disk_limit_bytes(),
          .queue_entries = std::max<uint64_t>(1'000'000, 2 * round_entries),
          .control = {.most_log_bytes = static_cast<size_t>(
                          intake::MemoryPolicy().control_log_share * memory_limit),
                      .trusts_rebooted_disks = trust_rebooted_disks_},
          .engine = {.strategy = strategy_names().at(partitioning_),
                     .round_entries = round_entries,
                     .rebalance_cells = 2 * round_entries},
          .usage = process_usage};
}

}  // namespace tidecp::cli

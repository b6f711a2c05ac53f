#include "tools/bench/plan.h"

#include <numeric>

#include "base/error.h"
#include "tools/generator/stream.h"

namespace tidecp::bench {
namespace {

using generator::divide_up;

constexpr uint64_t kAssumedTopRate = 2'000'000;  // Sizes the stream of a run with no rate.

// A large preload ends on a multiple of this, so that others can send it in batches of this size.
constexpr uint64_t kLargeBatch = 100'000;

uint64_t round_up(uint64_t entries, uint64_t unit) {
  return divide_up(entries, std::max<uint64_t>(unit, 1)) * unit;
}

// Measured on a stream of about the right size, because it differs between scenarios.
uint64_t hour_entries_for(generator::Spec spec, uint64_t nonzeros, uint64_t hours) {
  spec.hours = 2 * hours;
  spec.entries = 2 * nonzeros;
  spec.batch_entries = 1;
  const uint64_t bins = generator::bin_count(spec);
  const double cells = generator::Stream(spec).cells_before(spec.entries, {.first = bins / 2});
  const double mean_hours = hours - generator::bin_seconds(spec) / 7200.0;  // One bin is half full.
  return nonzeros / cells * nonzeros / mean_hours + 1;
}

}  // namespace

Plan completed(Plan plan) {
  generator::Spec& spec = plan.spec;
  if (spec.entries == 0 && plan.from != 0) {
    throw Error(Code::kInvalid, "--from needs the --entries of the stream that it continues");
  }
  if (plan.timed_entries == 0) plan.timed_entries = plan.rate * plan.seconds;
  plan.timed_entries = round_up(plan.timed_entries, spec.batch_entries);
  const uint64_t start = plan.from + round_up(plan.preload, spec.batch_entries);
  if (spec.entries == 0) {
    const uint64_t most = round_up(kAssumedTopRate * plan.seconds, spec.batch_entries);
    spec.entries = start + (plan.timed_entries != 0 ? plan.timed_entries : most);
  }
  if (spec.entries <= start ||
      round_up(spec.entries, spec.batch_entries) < start + plan.timed_entries) {
    throw Error(Code::kInvalid, "a stream of {} entries ends before this run does", spec.entries);
  }
  return plan;
}

Plan steady_state(Plan plan, uint64_t nonzeros, uint64_t timed_hours) {
  if (plan.retain_hours == 0) throw Error(Code::kInvalid, "a steady state needs retention");
  if (timed_hours == 0 && plan.rate == 0 && !plan.at_real_pace) {
    throw Error(Code::kInvalid, "with --window, --seconds needs a --rate above 0");
  }
  generator::Spec& spec = plan.spec;
  const uint64_t exact = hour_entries_for(spec, nonzeros, plan.retain_hours);
  const uint64_t unit = std::lcm(spec.batch_entries, exact > 50 * kLargeBatch ? kLargeBatch : 1);
  const uint64_t hour = round_up(exact, unit);
  if (plan.at_real_pace) plan.rate = divide_up(hour, 3600);
  plan.timed_entries = timed_hours != 0 ? timed_hours * hour : plan.rate * plan.seconds;
  const uint64_t start =
      plan.retain_hours * hour - round_up(std::min(plan.timed_entries, hour) / 2, unit);
  if (plan.from > start) {
    throw Error(Code::kInvalid, "--from is past entry {}, where the timed load starts", start);
  }
  plan.preload = start - plan.from;
  plan.starts_idle = plan.preload > 0;
  plan.ends_idle = timed_hours != 0;
  spec.hours = divide_up(start + plan.timed_entries, hour);
  spec.entries = spec.hours * hour;
  return plan;
}

uint64_t oldest_kept(const Plan& plan, uint64_t entries) {
  if (plan.retain_hours == 0 || entries == 0) return 0;
  const uint64_t kept = plan.retain_hours * 3600 / generator::bin_seconds(plan.spec);
  const uint64_t begun = generator::bin_sending(plan.spec, entries - 1) + 1;
  return begun - std::min(begun, kept);
}

}  // namespace tidecp::bench

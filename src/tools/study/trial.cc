#include "tools/study/trial.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <set>

#include "cp/search/tangle.h"
#include "flows/batch.h"

namespace tidecp::study {
namespace {

Input::Planted planted(const generator::Campaign& campaign, uint64_t first_batch) {
  const bool scan =
      campaign.kind == generator::Kind::kPortScan || campaign.kind == generator::Kind::kHostScan;
  const generator::Hosts& own = scan ? campaign.sources : campaign.destinations;
  Input::Planted result{first_batch, scan ? flows::kSrc : flows::kDst};
  for (uint64_t i = 0; i < own.count; ++i) result.hosts.push_back(own[i]);
  return result;
}

// Takes from `waiting` the campaigns that have a component, and notes how long each took.
void note_detections(const Replay& replay, uint64_t batch, std::vector<Input::Planted>& waiting,
                     Outcome& outcome) {
  const factors::Rows rows = replay.rows();
  std::set<std::pair<int, Key>> strongest;
  for (const int mode : {flows::kSrc, flows::kDst}) {
    for (size_t r = 0; r < rows.width(); ++r) {
      for (const factors::Strong& top : rows.top(mode, r, 1)) strongest.emplace(mode, top.key);
    }
  }
  std::erase_if(waiting, [&](const Input::Planted& campaign) {
    const auto leads = [&](Key host) { return strongest.contains({campaign.mode, host}); };
    if (batch < campaign.first_batch || std::ranges::none_of(campaign.hosts, leads)) return false;
    outcome.delays.push_back(batch - campaign.first_batch);
    return true;
  });
}

void check_rows(Replay& replay, uint64_t batch, Outcome& outcome) {
  const RowAccuracy sources = replay.row_accuracy(flows::kSrc);
  const RowAccuracy destinations = replay.row_accuracy(flows::kDst);
  for (const auto& [name, rows, shares] : {std::tuple("sources", sources, &outcome.sources),
                                           {"destinations", destinations, &outcome.destinations}}) {
    spdlog::debug("batch {}: of {} {}, {} have their rows and {} are near", batch, rows.strong,
                  name, rows.right, rows.near);
    shares->right.push_back(rows.strong > 0 ? rows.right / rows.strong : 1);
    shares->near.push_back(rows.strong > 0 ? rows.near / rows.strong : 1);
  }
}

void check_version(Replay& replay, cp::VerifyEffort effort, Outcome& outcome) {
  const cp::Verification found = replay.verify(effort);
  outcome.fits.push_back(found.fit);
  outcome.ratios.push_back(found.ratio());
  outcome.inflations.push_back(
      cp::inflation(cp::unflattened(replay.summary().grams, replay.summary().ids.size())));
  spdlog::debug(
      "{} cells: reported {:.4f} exact {:.4f} continued {:.4f} random {:.4f} seeded {:.4f}",
      found.nonzeros, cp::fit(replay.summary()), found.fit, found.continued, found.random,
      found.seeded);
}

// Returns the first batch that is left. There is always one.
uint64_t preload(const Input& input, const Setup& setup, Replay& replay) {
  uint64_t batch = 0;
  for (int left = setup.preload_refreshes; left-- > 0;) {
    while (replay.costs().entries < setup.preload >> left && batch + 1 < input.batches)
      replay.load(input.batch(batch++));
    if (batch == 0) return 0;
    replay.start_refresh();
    replay.finish_refresh();
  }
  replay.forget_costs();
  return batch;
}

}  // namespace

Input Input::generated(const generator::Spec& spec) {
  const generator::Stream stream(spec);
  Input input{stream.batches(), [stream](uint64_t number) { return stream.batch(number); }};
  for (const generator::Campaign& campaign : stream.campaigns()) {
    if (!is_planted(campaign.kind) || campaign.first_bin == 0) continue;
    // Beacons, and attacks of a fixed size, are too faint to earn a component.
    if (campaign.kind == generator::Kind::kBeacon) continue;
    if (campaign.kind != generator::Kind::kService && !is_classic(spec.scenario)) continue;
    if (const auto first = stream.first_batch(campaign)) {
      input.planted.push_back(study::planted(campaign, *first));
    }
  }
  return input;
}

Input Input::from_csv(const std::string& path, tensor::Values values, size_t batch_entries) {
  std::ifstream file(path);
  std::string header;
  std::getline(file, header);
  std::vector<std::string> bodies;
  size_t lines = 0;
  for (std::string line; std::getline(file, line); ++lines) {
    if (lines % batch_entries == 0) bodies.push_back(header + '\n');
    bodies.back().append(line).push_back('\n');
  }
  return {bodies.size(), [bodies = std::move(bodies), values](uint64_t number) {
            return flows::decode_csv(flows::Schema(), values, bodies.at(number));
          }};
}

Outcome run_trial(const Input& input, const Setup& setup, size_t checks, cp::VerifyEffort effort) {
  if (input.batches == 0) throw Error(Code::kInvalid, "the input has no flows");
  Replay replay(setup);
  const uint64_t first = preload(input, setup, replay);
  const uint64_t batches = input.batches - first;
  std::set<uint64_t> checked;
  for (size_t i = 0; i < checks; ++i) {
    checked.insert(first + (i * batches + mix(mix(setup.seed) + i) % batches) / checks);
  }
  std::vector<Input::Planted> waiting = input.planted;
  std::erase_if(waiting, [&](const auto& campaign) { return campaign.first_batch < first; });
  Outcome outcome{.late_campaigns = waiting.size()};
  for (uint64_t batch = first; batch < input.batches; ++batch) {
    const cp::ComponentId next_id = replay.summary().next_id;
    replay.ingest(input.batch(batch));
    spdlog::debug("batch {}: {} cells, reported fit {:.5f}", batch, replay.summary().nonzeros,
                  cp::fit(replay.summary()));
    if (!waiting.empty() && replay.summary().next_id != next_id) {
      note_detections(replay, batch, waiting, outcome);
    }
    if (checked.contains(batch) || (setup.measure_all && !replay.summary().exact)) {
      const double error = cp::fit(replay.summary()) - replay.exact_fit();
      spdlog::debug("the reported fit is off by {:.5f}, and may be by {:.5f}", error,
                    cp::uncertainty(replay.summary()));
      outcome.fit_errors.push_back(std::abs(error));
    }
    if (checked.contains(batch) && setup.measure_rows) check_rows(replay, batch, outcome);
    if (checked.contains(batch) && effort.most_sweeps > 0) check_version(replay, effort, outcome);
  }
  outcome.costs = replay.costs();
  return outcome;
}

double quantile(std::vector<double> values, double share) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  return values[std::lround(share * (values.size() - 1))];
}

}  // namespace tidecp::study

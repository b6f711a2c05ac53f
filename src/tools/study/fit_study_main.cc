// Streams an input through rounds, the gate and refreshes, and compares versions with refits.

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "base/parallel.h"
#include "tools/study/pinned.h"

namespace tidecp::study {
namespace {

void print_quality(const Outcome& o) {
  fmt::print("fit {:.2f}-{:.2f} | to the best refit {:.3f} / {:.3f} | fit error {:.4f} | ",
             quantile(o.fits, 0), quantile(o.fits, 1), quantile(o.ratios, 0),
             quantile(o.ratios, 0.5), quantile(o.fit_errors, 1));
  fmt::print("inflation {:.1f} / {:.1f} | ", quantile(o.inflations, 1),
             quantile(o.inflations, 0.5));
  fmt::print("campaigns {} of {} after {} / {} batches | waits {} of {}\n", o.delays.size(),
             o.late_campaigns, quantile(o.delays, 1), quantile(o.delays, 0.5), o.costs.waits,
             o.costs.rounds.calls);
  fmt::print("  fits at the checks: {:.5f}\n", fmt::join(o.fits, " "));
  if (o.sources.right.empty()) return;
  for (const auto& [name, shares] : {std::pair("within 10%", &RowShares::right),
                                     {"within that or 2% of their traffic", &RowShares::near}}) {
    fmt::print("  rows {}: sources {:.4f} / {:.4f} | destinations {:.4f} / {:.4f}\n", name,
               quantile(o.sources.*shares, 0), quantile(o.sources.*shares, 0.5),
               quantile(o.destinations.*shares, 0), quantile(o.destinations.*shares, 0.5));
  }
}

void print_costs(const Costs& costs) {
  const double entries = costs.entries;
  const double refreshes = costs.probes.cpu_seconds + costs.looks.cpu_seconds +
                           costs.sweeps.cpu_seconds + costs.catch_ups.cpu_seconds;
  fmt::print("  an entry: store {:.2f} us", 1e6 * costs.store.cpu_seconds / entries);
  for (const auto& [name, cost] : {std::pair("rounds", costs.rounds),
                                   {"flushes", costs.flushes},
                                   {"probes", costs.probes},
                                   {"looks", costs.looks},
                                   {"expiries", costs.expiries},
                                   {"full refreshes", costs.sweeps},
                                   {"catch-ups", costs.catch_ups}}) {
    fmt::print(" | {} {} {:.2f} us {:.0f} B", cost.calls, name, 1e6 * cost.cpu_seconds / entries,
               cost.traffic.bytes / entries);
  }
  fmt::print(" | refresh share {:.0f}%\n",
             100 * refreshes /
                 (refreshes + costs.store.cpu_seconds + costs.rounds.cpu_seconds +
                  costs.flushes.cpu_seconds));
}

// Prints a line of JSON for each version.
void study_cluster(const std::string& url, const Input& input, const Load& load,
                   cp::VerifyEffort effort, size_t random_every) {
  client::Cluster cluster({url}, {});
  const client::Settings settings = cluster.discover();
  const auto print = [](const Pinned& version, const cp::Verification& found) {
    fmt::print(R"({{"version": {}, "cells": {}, "reported": {}, "exact": {}, "continued": {}, )"
               R"("random": {}, "seeded": {}, "ratio": {}}})"
               "\n",
               version.document.version, found.nonzeros, version.document.fit, found.fit,
               found.continued, found.random, found.seeded, found.ratio());
    std::cout.flush();
  };
  refit_pinned(input, settings, pin_under_load(cluster, input, load), effort, random_every, print);
}

int run(int argc, char** argv) {
  generator::Spec spec{.entries = 2'000'000};
  Setup setup;
  cp::VerifyEffort effort;
  std::string scenario = "standard";
  std::string values = "log1p";
  std::string kind = "signed";
  std::string csv;
  std::string url;
  Load load;
  size_t random_every = 1;
  size_t checks = 8;
  int threads = 1;
  bool verbose = false;

  CLI::App app("Compares streamed versions with refits. Pairs of figures are worst / median.");
  app.option_defaults()->always_capture_default();
  app.add_option("--scenario", scenario, "A scenario of the generator");
  app.add_option("--csv", csv, "Flows in the form of a batch, in place of the generator's")
      ->check(CLI::ExistingFile);
  app.add_option("--seed", spec.seed);
  app.add_option("--entries", spec.entries);
  app.add_option("--hours", spec.hours);
  app.add_option("--retain-bins", setup.retained_bins, "The newest bins are kept, or with 0 all");
  app.add_option("--preload", setup.preload, "Entries to load at once, before the study starts");
  app.add_option("--preload-refreshes", setup.preload_refreshes, "Each at twice the last size")
      ->check(CLI::Range(1, 32));
  app.add_flag("--seal", setup.seals, "Keep the closed time bins in files, and count their reads");
  app.add_option("--batch-entries", spec.batch_entries)->check(CLI::PositiveNumber);
  app.add_option("--rank", setup.settings.rank)->check(CLI::Range(1, kMaxRank));
  app.add_option("--effort", setup.settings.effort, "Scales the free work on a small tensor");
  app.add_option("--values", values)->check(CLI::IsMember(tensor::kValuesNames));
  app.add_option("--factors", kind)->check(CLI::IsMember(factors::kKindNames));
  app.add_option("--members", setup.members, "The team's size")->check(CLI::Range(1, 1000));
  app.add_option("--threads", threads, "For the kernels")->check(CLI::PositiveNumber);
  app.add_option("--lag-rounds", setup.lag_rounds, "Rounds that pass during a refresh");
  app.add_option("--lag-rate", setup.entries_per_refresh_second,
                 "Entries that arrive in each second of a refresh's CPU time");
  app.add_option("--checks", checks, "Versions to compare with refits");
  app.add_flag("--measure-all", setup.measure_all, "Check the reported fit of every version");
  app.add_flag("--measure-rows", setup.measure_rows, "Compare hosts' rows with least squares");
  app.add_option("--random-starts", effort.random_starts);
  app.add_option("--most-sweeps", effort.most_sweeps, "With 0 there is no refit");
  app.add_option("--contests", effort.contests, "With 0 there is no seeded refit");
  app.add_option("--url", url, "An empty cluster, to be studied in place of the replay");
  app.add_option("--rate", load.entries_a_second, "To the cluster")->check(CLI::PositiveNumber);
  app.add_option("--least-cells", load.least_cells, "Of the cluster's versions that are checked");
  app.add_option("--random-every", random_every, "Of those, one in this many gets random starts")
      ->check(CLI::PositiveNumber);
  app.add_flag("--verbose", verbose, "Print each check");
  CLI11_PARSE(app, argc, argv);

  if (verbose) spdlog::set_level(spdlog::level::debug);
  set_thread_count(threads);
  spec.scenario = generator::scenario_named(scenario);
  setup.values = tensor::values_named(values);
  setup.settings.factors = factors::kind_named(kind);
  setup.seed = spec.seed;
  const Input input =
      csv.empty() ? Input::generated(spec) : Input::from_csv(csv, setup.values, spec.batch_entries);
  if (!url.empty()) {
    load.versions = checks;
    study_cluster(url, input, load, effort, random_every);
    return 0;
  }
  const Outcome outcome = run_trial(input, setup, checks, effort);
  print_quality(outcome);
  print_costs(outcome.costs);
  return 0;
}

}  // namespace
}  // namespace tidecp::study

int main(int argc, char** argv) {
  try {
    return tidecp::study::run(argc, argv);
  } catch (const tidecp::Error& error) {
    fmt::print(stderr, "fit_study: {}\n", error.what());
    return 1;
  }
}

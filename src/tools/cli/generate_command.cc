#include <boost/json.hpp>
#include <csignal>
#include <fstream>
#include <iostream>

#include "flows/batch.h"
#include "serve/json.h"
#include "tools/bench/feeder.h"
#include "tools/cli/client_options.h"
#include "tools/cli/stream_options.h"
#include "tools/generator/tally.h"
#include "tools/generator/truth.h"

namespace tidecp::cli {
namespace {

struct Options {
  generator::Spec spec;
  ClientOptions client;
  bench::Feed feed;
  uint64_t from = 0;
  uint64_t to = 0;
  std::string format = "csv";
  std::string output = "-";
  std::string truth;
  bool log1p = false;
};

void write_to(const std::string& path, absl::FunctionRef<void(std::ostream&)> write) {
  std::ofstream file;
  if (path != "-") file.open(path, std::ios::binary);
  std::ostream& out = path == "-" ? std::cout : file;
  if (out) write(out);
  if (!out.flush()) throw Error(Code::kIo, "cannot write to {}: {}", path, std::strerror(errno));
}

void write_stream(const generator::Stream& stream, const Options& options, std::ostream& out) {
  const bench::Feed& feed = options.feed;
  const bool is_csv = options.format == "csv";
  generator::Tally tally;
  if (is_csv) out << flows::encode_csv({}, tensor::Entries(flows::kFlowModes));
  for (uint64_t number = feed.first_of_copy(); number < feed.end_batch && out;
       number += feed.copies) {
    if (is_csv) {
      out << flows::encode_csv({}, stream.batch(number), false);
    } else {
      tally.add(stream.batch(number));
    }
  }
  tally.write_tns(out, options.log1p ? tensor::Values::kLog1p : tensor::Values::kCount);
}

void send_stream(const generator::Stream& stream, const Options& options) {
  client::Cluster cluster = options.client.cluster();
  if (!cluster.discover().schema.is_flows())
    throw Error(Code::kInvalid, "this cluster does not hold flows");
  Version version = 0;
  const bench::Fed fed = bench::feed(
      cluster, stream, options.feed,
      [&](const bench::Delivery& delivery) { version = std::max(version, delivery.ack.version); });
  std::cout << serve::to_text(
      boost::json::object{{"producer", options.feed.producer},
                          {"batches", fed.batches},
                          {"entries", fed.entries},
                          {"bytes", fed.bytes},
                          {"seconds", fed.seconds},
                          {"entries_per_second", std::llround(fed.entries / fed.seconds)},
                          {"refusals", fed.refusals},
                          {"failed_attempts", fed.failures},
                          {"version", version},
                          {"cell_digest", fmt::format("{:016x}", fed.digest)},
                          {"stream_nonzeros", stream.cells_before(fed.end_batch)}});
  if (!fed.error.empty())
    throw Error(Code::kUnavailable, "a batch was not acknowledged: {}", fed.error);
}

void generate(Options options) {
  const generator::Stream stream(options.spec);
  bench::Feed& feed = options.feed;
  feed.first_batch = stream.batch_at(options.from);
  feed.end_batch = options.to == 0 ? stream.batches() : stream.batch_at(options.to);
  if (feed.first_batch > feed.end_batch) throw Error(Code::kInvalid, "--from is after --to");
  if (feed.copy >= feed.copies)
    throw Error(Code::kInvalid, "--copy counts from 0 and must be below --copies");
  if (feed.producer.empty())
    feed.producer = bench::producer_for(options.spec, feed.copy, feed.copies);

  // End quietly when piped into `head`.
  if (options.client.urls.empty()) std::signal(SIGPIPE, SIG_DFL);
  if (!options.truth.empty()) {
    write_to(options.truth, [&](std::ostream& out) { out << generator::truth(stream) << '\n'; });
  }
  if (!options.client.urls.empty()) {
    send_stream(stream, options);
  } else if (options.format != "none") {
    write_to(options.output, [&](std::ostream& out) { write_stream(stream, options, out); });
  }
}

}  // namespace

void add_generate_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "generate", "Write or send a seeded stream of flows with planted patterns");
  add_amount(command, "--entries", options->spec.entries, "The size of the whole stream");
  add_stream_options(command, options->spec);
  add_amount(command, "--from", options->from, "Start at this entry of the stream");
  add_amount(command, "--to", options->to, "Stop before this entry (default: the end)");
  command.add_option("--copies", options->feed.copies, "How many generators share the stream");
  command.add_option("--copy", options->feed.copy, "Which of them this is, from 0");
  command.add_option("--truth", options->truth, "Write the planted campaigns to this JSON file");

  CLI::Option* url = options->client.add_to(command);
  add_amount(command, "--rate", options->feed.rate,
             "Entries a second, of all copies together (default: as fast as accepted)")
      ->needs(url);
  command.add_option("--concurrency", options->feed.concurrency, "The most batches in flight")
      ->check(CLI::Range(1, 4096))
      ->needs(url);
  command.add_option("--producer", options->feed.producer, "The name to send under")->needs(url);

  command.add_option("--format", options->format, "What to write, without --url")
      ->check(CLI::IsMember({"csv", "tns", "none"}))
      ->capture_default_str()
      ->excludes(url);
  command
      .add_option("-o,--output", options->output, "The file to write (default: standard output)")
      ->excludes(url);
  command.add_flag("--log1p", options->log1p,
                   "With --format tns, write log1p of each cell's count");
  command.callback([options] { generate(*options); });
}

}  // namespace tidecp::cli

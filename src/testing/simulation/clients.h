#pragma once

#include "testing/simulation/cluster.h"
#include "testing/simulation/collectors.h"

namespace tidecp::simulation {

// Collectors and analysts. They use any node, and write down all that they send and get.
class Clients {
 public:
  explicit Clients(Cluster& cluster) : cluster_(cluster) {}

  const History& history() const { return history_; }

  // Starts the steady load, which runs until finish().
  void start();

  // Many batches at once.
  void flood(int batches);

  // Waits until every batch is acknowledged or was refused outright. False if that takes too long.
  bool finish(Duration limit);

  // Single requests. The last three return nothing, or false, after an error.
  ledger::BatchId new_batch(const std::string& producer,
                            std::optional<tensor::Entries> entries = {});
  const Put& put(NodeId node, const ledger::BatchId& id, size_t content = 0);
  std::optional<Document> read(NodeId node, const serve::Query& query = {});
  std::optional<Document> pin(NodeId node, Duration duration);
  bool read_factors(NodeId node, Version version);

  // Holds the latest version's history, and reads it after so long.
  bool read_archive(NodeId node, Duration delay = 0s);

  // Adds rows to a log, and sends it by its cursor until the cluster has them.
  void collect_once();

  // Sends a batch until it is settled, as a client of its own.
  void send_in_background(const ledger::BatchId& id, size_t content = 0);

 private:
  using Use = absl::FunctionRef<void(const serve::View&)>;

  void spawn(std::function<void()> client);
  tensor::Entries make_entries();
  void send(const ledger::BatchId& id, size_t content);
  void produce(const std::string& producer);
  void collect();
  void browse();

  std::optional<Document> open(NodeId node, Read read, Use use);
  void note_patterns(const serve::View& view);
  void note_events(const Read& read, const serve::View& view);
  void read_factor(const serve::View& view, int mode);
  void read_row(const serve::View& view);

  Cluster& cluster_;
  History history_;
  Collectors collectors_{cluster_, history_.logs};
  std::map<std::string, uint64_t> next_seq_;
  int running_ = 0;
  uint64_t pins_ = 0;
  bool finishing_ = false;
};

}  // namespace tidecp::simulation

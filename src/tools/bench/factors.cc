#include "tools/bench/factors.h"

#include <absl/container/flat_hash_map.h>

#include <Eigen/Core>
#include <future>
#include <mutex>

#include "base/parallel.h"
#include "flows/schema.h"

namespace tidecp::bench {
namespace {

using flows::kFlowModes;
using Index = std::array<uint32_t, kFlowModes>;
using RowMajor = Eigen::Matrix<float, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;

constexpr size_t kShards = 256;

// The entries of some cells, by their rows in the factors.
struct Shard {
  std::mutex mutex;
  std::vector<std::pair<Index, float>> entries;
};

void regenerate(const generator::Stream& stream, uint64_t batches, generator::Bins bins,
                uint64_t one_in, const std::vector<Factor>& factors, std::vector<Shard>& shards) {
  std::array<absl::flat_hash_map<Key, uint32_t>, kFlowModes> rows;
  parallel_for(kFlowModes, [&](size_t mode, int) {
    for (const Key label : factors[mode].labels) rows[mode].emplace(label, rows[mode].size());
  });
  parallel_for((batches + one_in - 1) / one_in, [&](size_t part, int) {
    const tensor::Entries batch =
        stream.sample(part * one_in, std::min(batches, (part + 1) * one_in), one_in, bins);
    for (size_t i = 0; i < batch.size(); ++i) {
      uint64_t cell = 0;
      for (const auto& keys : batch.keys) cell = hash(keys[i], cell);
      Index index;
      for (int mode = 0; mode < kFlowModes; ++mode) {
        const auto row = rows[mode].find(batch.keys[mode][i]);
        if (row == rows[mode].end()) {
          const flows::Schema schema;
          throw Error(Code::kNotFound, "{} {} was sent, and has no row", schema.mode_name(mode),
                      schema.format_label(mode, batch.keys[mode][i]));
        }
        index[mode] = row->second;
      }
      Shard& shard = shards[cell % kShards];
      const std::lock_guard lock(shard.mutex);
      shard.entries.emplace_back(index, batch.counts[i]);
    }
  });
}

// |M|^2 = w' (* A' A) w
double model_energy(const Eigen::VectorXd& weights, const std::vector<Factor>& factors) {
  constexpr size_t kBlockRows = 4096;
  const Eigen::Index rank = weights.size();
  Eigen::MatrixXd product = Eigen::MatrixXd::Ones(rank, rank);
  for (const Factor& factor : factors) {
    const Eigen::MatrixXd zero = Eigen::MatrixXd::Zero(rank, rank);
    std::vector<Eigen::MatrixXd> grams(thread_count(), zero);
    parallel_for((factor.labels.size() + kBlockRows - 1) / kBlockRows, [&](size_t part, int slot) {
      const size_t row = part * kBlockRows;
      const size_t rows = std::min(kBlockRows, factor.labels.size() - row);
      const Eigen::MatrixXd block =
          RowMajor::Map(factor.rows.data() + row * rank, rows, rank).cast<double>();
      grams[slot] += block.transpose() * block;
    });
    for (size_t slot = 1; slot < grams.size(); ++slot) grams[0] += grams[slot];
    product.array() *= grams[0].array();
  }
  return weights.dot(product * weights);
}

// The shards are independent samples, so their scatter gives the error, by the delta method.
RecomputedFit estimate(const Eigen::ArrayXd& energies, const Eigen::ArrayXd& products,
                       double model_energy, uint64_t one_in) {
  const double energy = one_in * energies.sum();
  const double share = std::max(1 + (model_energy - 2.0 * one_in * products.sum()) / energy, 0.0);
  const Eigen::ArrayXd effects = ((1 - share) * energies - 2 * products) * (one_in / energy);
  const double variance = (effects - effects.mean()).square().sum() * (1 - 1.0 / one_in);
  return {1 - std::sqrt(share), variance > 0 ? std::sqrt(variance / share) / 2 : 0, one_in};
}

}  // namespace

Factor download_factor(std::span<client::Connection, 3> nodes, const VersionDocument& version,
                       const flows::Schema& schema, int mode) {
  const auto fetch = [&](client::Connection& node, std::string_view format) {
    return std::async(std::launch::async, [&, format] {
      Bytes body;
      const std::string target = fmt::format("/v1/versions/{}/factors/{}?format={}",
                                             version.version, schema.mode_name(mode), format);
      node.download(target, [&](BytesView piece) { body += piece; }).require_success();
      return body;
    });
  };
  std::array fetches{fetch(nodes[0], "labels"), fetch(nodes[1], "npy"), fetch(nodes[2], "npy")};
  Factor factor;
  const Bytes labels = fetches[0].get();
  for (size_t at = 0, end = 0; (end = labels.find('\n', at)) != labels.npos; at = end + 1) {
    factor.labels.push_back(schema.parse_label(mode, BytesView(labels).substr(at, end - at)));
  }
  const Bytes npy = fetches[1].get();
  if (npy != fetches[2].get()) {
    throw Error(Code::kCorrupt, "the {} factor differs between {} and {}", schema.mode_name(mode),
                nodes[1].url(), nodes[2].url());
  }
  factor.rows.resize(factor.labels.size() * version.weights.size());
  const size_t header_bytes = npy.size() < 10 ? 10 : 10 + uint8_t(npy[8]) + 256 * uint8_t(npy[9]);
  if (npy.size() != header_bytes + factor.rows.size() * sizeof(float)) {
    throw Error(Code::kCorrupt, "the {} factor does not have a row for each label",
                schema.mode_name(mode));
  }
  npy.copy(reinterpret_cast<char*>(factor.rows.data()), npy.npos, header_bytes);
  return factor;
}

RecomputedFit recompute_fit(const generator::Stream& stream, uint64_t batches, generator::Bins bins,
                            tensor::Values values, const std::vector<double>& weights,
                            const std::vector<Factor>& factors, uint64_t most_entries) {
  const uint64_t end = stream.entries_before(batches);
  const uint64_t one_in =
      1 + (end - std::min(end, first_entry_of(stream.spec(), bins.first))) / (most_entries + 1);
  std::vector<Shard> shards(kShards);
  regenerate(stream, batches, bins, one_in, factors, shards);

  const size_t rank = weights.size();
  Eigen::ArrayXd energies = Eigen::ArrayXd::Zero(kShards);
  Eigen::ArrayXd products = Eigen::ArrayXd::Zero(kShards);
  parallel_for(kShards, [&](size_t shard, int) {
    absl::flat_hash_map<Index, double> counts;
    for (const auto& [index, count] : shards[shard].entries) counts[index] += count;
    for (const auto& [index, count] : counts) {
      double modelled = 0;
      for (size_t r = 0; r < rank; ++r) {
        double term = weights[r];
        for (int mode = 0; mode < kFlowModes; ++mode)
          term *= factors[mode].rows[index[mode] * rank + r];
        modelled += term;
      }
      const double value = tensor::value_of(values, count);
      energies[shard] += value * value;
      products[shard] += value * modelled;
    }
  });
  return estimate(energies, products,
                  model_energy(Eigen::VectorXd::Map(weights.data(), rank), factors), one_in);
}

}  // namespace tidecp::bench

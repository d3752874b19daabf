//! Prints how many predictions each quantizer changes: `calibrated-quantizer BENCHMARK ONNX...`.

use std::path::PathBuf;

use zkpot_files::FileFormat;
use zkpot_import::{ImportOptions, import_model_file};
use zkpot_model::Benchmark;
use zkpot_train::SourceModel;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut paths = std::env::args_os().skip(1).map(PathBuf::from);
    let benchmark = Benchmark::read_file(&paths.next().ok_or("expected a benchmark path")?)?;
    let inputs = benchmark.get_plain_inputs().ok_or("expected at most 128 inputs")?;
    let row_count = benchmark.get_row_count();
    let features = ndarray::ArrayView2::from_shape((row_count, inputs.len() / row_count), inputs)?;
    let centre = ndarray::Array2::zeros((1, features.ncols()));
    println!("model | product | no correction | bias at centre | bias on rows | and compensation");
    for path in paths {
        let model =
            import_model_file(&path, benchmark.get_schema(), &ImportOptions::default())?.source;
        let SourceModel::Network(model) = model else { return Err("expected a network".into()) };
        let model = model.to_schema_units(benchmark.get_schema())?;
        let logits = model.compute_logits(features.mapv(f64::from));
        let counts = [
            zkpot_train::quantize_model(&model),
            calibrated_quantizer::quantize_model(&model, centre.slice(ndarray::s![..0, ..]), false),
            calibrated_quantizer::quantize_model(&model, centre.view(), false),
            calibrated_quantizer::quantize_model(&model, features, false),
            calibrated_quantizer::quantize_model(&model, features, true),
        ]
        .map(|integer_model| {
            let integer_logits = integer_model.compute_logits(&benchmark, 0..row_count);
            let rows = integer_logits.expect("the model has the schema").into_iter().zip(&logits);
            rows.filter(|&(integer_logit, &logit)| (integer_logit >= 0) != (logit >= 0.0))
                .count()
                .to_string()
        });
        println!("{} | {}", path.file_stem().unwrap_or_default().display(), counts.join(" | "));
    }
    Ok(())
}

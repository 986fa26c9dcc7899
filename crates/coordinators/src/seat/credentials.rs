//! Mutual TLS from the pool's secret alone.
//!
//! Every holder of the secret derives the same certificate authority and signs a certificate for itself, so nothing
//! is handed out. Certificates are valid for centuries either way, so no clock can shut a seat out.

use etcd_client::{Certificate, Identity, TlsOptions};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair, PKCS_ED25519,
};
use ring::hkdf;

/// A name in every seat's certificate, which agents check in place of the host that they dialled.
const SEAT_NAME: &str = "seat.holdfast.invalid";
/// What precedes the 32-byte seed in the PKCS #8 form of an Ed25519 key (RFC 8410).
const PKCS8_HEADER: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

/// All three in PEM.
pub(super) struct Credentials {
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

impl Credentials {
    pub fn derive(secret: &[u8], host: &str) -> Result<Credentials, rcgen::Error> {
        let mut authority = CertificateParams::default();
        authority.distinguished_name.push(DnType::CommonName, "holdfast pool");
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        let authority = CertifiedIssuer::self_signed(authority, derive_key(secret, "authority")?)?;

        let key = derive_key(secret, &format!("seat {host}"))?;
        let mut seat = CertificateParams::new([SEAT_NAME.to_owned(), host.trim_matches(['[', ']']).to_owned()])?;
        seat.distinguished_name.push(DnType::CommonName, "holdfast seat");
        seat.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let certificate = seat.signed_by(&key, &authority)?.pem();
        Ok(Credentials { authority: authority.pem(), certificate, key: key.serialize_pem() })
    }

    pub fn client_tls(&self) -> TlsOptions {
        TlsOptions::new()
            .domain_name(SEAT_NAME)
            .ca_certificate(Certificate::from_pem(&self.authority))
            .identity(Identity::from_pem(&self.certificate, &self.key))
    }
}

fn derive_key(secret: &[u8], purpose: &str) -> Result<KeyPair, rcgen::Error> {
    let mut seed = [0; 32];
    hkdf::Salt::new(hkdf::HKDF_SHA256, b"holdfast coordinators")
        .extract(secret)
        .expand(&[purpose.as_bytes()], hkdf::HKDF_SHA256)
        .and_then(|material| material.fill(&mut seed))
        .expect("SHA-256 yields 32 bytes");
    KeyPair::from_pkcs8_der_and_sign_algo(&[&PKCS8_HEADER[..], &seed].concat().into(), &PKCS_ED25519)
}
